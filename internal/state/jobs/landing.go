package jobs

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tidewell-grid/keelson/internal/level"
	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// end closes a job. Landing its result is the only point at which maintenance takes effect.
func (s *State) end(end *logpb.JobEnd, env Env) error {
	job := s.Job(end.GetId())
	if job == nil {
		return model.Refuse(model.Fenced, "the job is not open")
	}
	if end.Unsealed {
		s.setBack(job, end, env)
		return nil
	}
	if end.Result != nil {
		if err := s.land(job, end.Result, env); err != nil {
			return err
		}
		if env.Level >= level.Four && job.Kind == Delete { // A merge may have made some of its copies needless.
			s.buryWritten(job, slices.DeleteFunc(slices.Clone(end.Written), func(key string) bool {
				return slices.ContainsFunc(end.Result.Outputs, func(o *logpb.JobResult_Output) bool { return o.Key == key })
			}), env)
		}
		s.noteProgress(job, env)
		s.gated = s.gated || job.Kind != Compaction
	} else {
		s.buryWritten(job, end.Written, env)
	}
	s.open = without(s.open, func(open *logpb.Job) bool { return open == job })
	s.finishErasures(written(job), env)
	switch {
	case end.Failure != "":
		s.setBack(job, end, env)
	case end.Result != nil:
		s.clearSetbacks(job, env.Clock)
	case env.Level >= level.Four: // If it had failed and stayed open, the bucket has taken its seals at last.
		s.hasten(func(failed *logpb.Job) bool { return len(job.Outputs) > 0 && bytes.Equal(failed.Id, job.Id) })
	}
	return nil
}

func (s *State) land(job *logpb.Job, result *logpb.JobResult, env Env) error {
	if job.Kind == Compaction {
		return s.rules().landCompaction(job, result, env)
	}
	if err := checkTerm(job.Term, env); err != nil {
		return err
	}
	switch job.Kind {
	case Retention:
		return s.rules().landRetention(job, result, env)
	case Rollup:
		return s.rules().landRollup(job, result, env)
	case Delete:
		return s.rules().landDelete(job, result, env)
	case Collection:
		s.landCollection(job)
		return nil
	case Checkpoint:
		return s.landCheckpoint(job, result, env)
	case Sweep:
		return s.landSweep(job, result, env)
	}
	return model.Refuse(model.Invalid, "a job of kind %s cannot land", KindName(job.Kind))
}

// swap changes the catalog for a job.
func (s *State) swap(add, remove []model.File, env Env) error {
	if err := s.checkBurial(len(remove)); err != nil {
		return err
	}
	if len(add)+len(remove) > 0 {
		env.Catalog.Swap(add, remove)
		s.changedFiles(add, remove, env)
		s.noteOutputs(add)
	}
	return nil
}

// changedFiles follows every change to the catalog.
func (s *State) changedFiles(add, remove []model.File, env Env) {
	for _, files := range [...][]model.File{add, remove} {
		for name := range byTable(files) {
			s.touch(name)
		}
	}
	s.bury(remove, env)
	s.hastenRollups(remove)
}

// InputOf names a file in a job's result.
func InputOf(f model.File) *logpb.JobResult_Input {
	return &logpb.JobResult_Input{Id: f.ID[:], MinTime: f.Span.Min, Length: uint64(f.Span.Max - f.Span.Min)}
}

func spanOfInput(input *logpb.JobResult_Input) model.Span {
	return model.Span{Min: input.MinTime, Max: input.MinTime + int64(input.Length)}
}

// Finder finds a live file.
type Finder interface {
	Lookup(table string, id model.ID, span model.Span) (model.File, bool)
}

// inputFiles returns those of the named files that are live.
func inputFiles(catalog Finder, table string, inputs []*logpb.JobResult_Input) ([]model.File, error) {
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
		if file, live := catalog.Lookup(table, id, spanOfInput(input)); live {
			files = append(files, file)
		}
	}
	return files, nil
}

// outputFiles returns the files that a job wrote. Each must have one of its reserved keys.
func outputFiles(job *logpb.Job, result *logpb.JobResult, table string, fits func(*model.File) bool) ([]model.File, error) {
	var files []model.File
	unused := job.Outputs
	for _, output := range result.Outputs {
		if !slices.Contains(unused, output.GetKey()) {
			return nil, model.Refuse(model.Invalid, "the job did not reserve key %q", output.GetKey())
		}
		unused = without(unused, func(key string) bool { return key == output.Key })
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
	return model.File{ID: id, Key: output.Key, Table: table, Shard: output.Shard, Span: SpanOf(output), Rows: output.Rows, Bytes: output.Bytes, Meta: output.Meta, Striping: StripingOf(output)}
}

// HullOf returns the span of one or more files.
func HullOf(files []model.File) model.Span {
	span := files[0].Span
	for i := range files {
		span = Hull(span, files[i].Span)
	}
	return span
}

func totalBytes(files []model.File) (total uint64) {
	for i := range files {
		total += files[i].Bytes
	}
	return total
}

func (s *State) recordRun(job *logpb.Job, env Env, run *logpb.Run) {
	run.Kind, run.Table, run.Node = job.Kind, job.Table, job.Node
	run.Term, run.Index, run.At = env.At.Term, env.At.Index, env.Clock.Wall
	s.runs.pushMessage(run, maxRuns)
}

// Runs yields the latest effects that landed, newest first.
func (v *View) Runs() iter.Seq[*logpb.Run] { return backward[logpb.Run](&v.runs) }

// ForgottenRuns counts the runs that Runs no longer yields.
func (v *View) ForgottenRuns() uint64 { return v.runs.first }
