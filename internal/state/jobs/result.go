package jobs

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/cow"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/internal/state/spans"
	"github.com/tidewell-grid/keelson/model"
)

// InputOf names a file in a job's result.
func InputOf(f model.File) *logpb.JobResult_Input {
	return &logpb.JobResult_Input{Id: f.ID[:], MinTime: f.Span.Min, Length: uint64(f.Span.Max - f.Span.Min)}
}

// SpanOfInput returns the span of the file that InputOf has named.
func SpanOfInput(input *logpb.JobResult_Input) model.Span {
	return model.Span{Min: input.MinTime, Max: input.MinTime + int64(input.Length)}
}

// InputFiles returns those of the named files that are live.
func InputFiles(catalog Finder, table string, inputs []*logpb.JobResult_Input) ([]model.File, error) {
	if len(inputs) > MaxFiles {
		return nil, model.Refuse(model.Invalid, "the job removes %d files; the limit is %d", len(inputs), MaxFiles)
	}
	files := make([]model.File, 0, len(inputs))
	seen := make(map[model.ID]bool, len(inputs))
	for _, input := range inputs {
		if len(input.GetId()) != len(model.ID{}) || seen[model.ID(input.Id)] {
			return nil, model.Refuse(model.Invalid, "the job names a file twice, or by a malformed id")
		}
		id := model.ID(input.Id)
		seen[id] = true
		if file, live := catalog.Lookup(table, id, SpanOfInput(input)); live {
			files = append(files, file)
		}
	}
	return files, nil
}

// OutputFiles returns the files that a job wrote. Each must have one of its reserved keys.
func OutputFiles(job *logpb.Job, result *logpb.JobResult, table string, fits func(*model.File) bool) ([]model.File, error) {
	var files []model.File
	unused := job.Outputs
	for _, output := range result.Outputs {
		if !slices.Contains(unused, output.GetKey()) {
			return nil, model.Refuse(model.Invalid, "the job did not reserve key %q", output.GetKey())
		}
		unused = cow.Without(unused, func(key string) bool { return key == output.Key })
		file := OutputFile(table, output)
		if err := file.Validate(); err != nil {
			return nil, err
		}
		if !fits(&file) {
			return nil, model.Refuse(model.Invalid, "output %q holds rows outside its job", file.Key)
		}
		files = append(files, file)
	}
	return files, nil
}

// OutputFile returns the file that an output states.
func OutputFile(table string, output *logpb.JobResult_Output) model.File {
	id, _ := model.KeyID(output.Key) // checked when it is reserved
	return model.File{ID: id, Key: output.Key, Table: table, Shard: output.Shard, Span: spans.Of(output), Rows: output.Rows, Bytes: output.Bytes, Meta: output.Meta, Striping: spans.StripingOf(output)}
}

// HullOf returns the span of one or more files.
func HullOf(files []model.File) model.Span {
	span := files[0].Span
	for i := range files {
		span = spans.Hull(span, files[i].Span)
	}
	return span
}

// TotalBytes adds up the sizes of some files.
func TotalBytes(files []model.File) (total uint64) {
	for i := range files {
		total += files[i].Bytes
	}
	return total
}
