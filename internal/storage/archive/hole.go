package archive

import "context"

// WholeAfter returns the index at which the last run of missing segments ends, or zero if the listing shows none. It reads
// only the segments beside such a run, and so finds none that is damaged, or that resumes from a checkpoint.
func (c Chain) WholeAfter(ctx context.Context) (uint64, error) {
	numbers, err := c.Numbers(ctx)
	for i := len(numbers) - 1; i > 0; i-- {
		if numbers[i] == numbers[i-1]+1 {
			continue
		}
		after, err := c.Read(ctx, numbers[i])
		if err != nil {
			return 0, err
		}
		before, err := c.Read(ctx, numbers[i-1])
		if err != nil && !isLost(err) {
			return 0, err
		}
		if !after.mends(before) {
			return after.Start().Index, nil
		}
	}
	return 0, err
}
