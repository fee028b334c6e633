package document

import (
	"encoding/json"
	"reflect"
	"testing"
)

// Each optional field makes an entry larger in memory, but not its shortest form.
func TestTheShortestEntryOfEachListIsLongEnough(t *testing.T) {
	var d Dispatch
	for _, field := range reflect.ValueOf(&d).Elem().Fields() {
		if field.Kind() == reflect.Slice && field.CanSet() {
			field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		}
	}
	data, err := json.Marshal(&d)
	if err == nil {
		err = json.Unmarshal(data, new(documentLists))
	}
	if err != nil {
		t.Error(err)
	}
}
