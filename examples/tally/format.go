package main

import (
	"context"
	"encoding/json"
	"path"

	"github.com/tidewell-grid/keelson/model"
)

// format is the Meta of tally's files, each of which is a JSON array of events.
const format = "tally/1"

// event says that something happened Count times. Events add up, so the order of files is of no
// account and a rollup is itself a file of events.
type event struct {
	// Time is in Unix nanoseconds.
	Time  int64  `json:"time"`
	Name  string `json:"name"`
	Count int64  `json:"count"`
}

// encode returns no file for no events.
func encode(events []event) (model.Output, error) {
	if len(events) == 0 {
		return model.Output{}, nil
	}
	span := model.Span{Min: events[0].Time, Max: events[0].Time}
	for _, e := range events {
		span = model.Span{Min: min(span.Min, e.Time), Max: max(span.Max, e.Time)}
	}
	body, err := json.Marshal(events)
	return model.Output{Body: body, Span: span, Rows: uint64(len(events)), Meta: []byte(format)}, err
}

// read returns the events of the files that no delete or expiry hides.
func read(ctx context.Context, objects model.Objects, files []model.File) (visible []event, err error) {
	for _, file := range files {
		body, err := objects.GetRange(ctx, file.Key, 0, int64(file.Bytes))
		if err != nil {
			return nil, err
		}
		var events []event
		if err := json.Unmarshal(body, &events); err != nil {
			return nil, model.Refuse(model.Invalid, "%s holds no events: %v", file.Key, err)
		}
		for _, e := range events {
			if !file.HidesWith(e.row()) {
				visible = append(visible, e)
			}
		}
	}
	return visible, nil
}

func (e event) row() model.Row { return model.Row{Time: e.Time, Tag: e.tag, Matches: e.matches} }

// matches gives a spec its meaning: a pattern of names, such as login-*. The executor has checked it.
func (e event) matches(spec string) bool {
	matched, _ := path.Match(spec, e.Name)
	return matched
}

// tag gives an event the one tag by which it can be deleted.
func (e event) tag(key string) string {
	if key == "name" {
		return e.Name
	}
	return ""
}
