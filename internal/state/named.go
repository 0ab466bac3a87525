package state

import (
	"github.com/tidewell-grid/keelson/internal/state/jobs"
	"github.com/tidewell-grid/keelson/model"
)

// FilesNamedBy returns the new files that a command names, as far as it tells without a state. A job's outputs have no table.
func FilesNamedBy(data []byte) (files []model.File) {
	if IsChange(data) {
		files, _ = AddedBy(data)
		return files
	}
	cmd, _ := decode(data) // A malformed command names none.
	for _, output := range cmd.GetJobs().GetEnd().GetResult().GetOutputs() {
		files = append(files, jobs.OutputFile("", output))
	}
	return files
}
