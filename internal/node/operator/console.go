package operator

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"

	"tieline.dev/tieline/internal/node/gate"
)

// consolePrefix is followed by a region's number. A browser keeps a password for
// each such folder, so one process can show rivals each their own.
const consolePrefix = "/console/"

// consoles serves a region's pages, and the verified API that they read. A console waits for replicas,
// which must not keep one of the port's few workers. But it shares the agent's line and cores, so it has turns of its own.
func consoles() func(http.ResponseWriter, *http.Request, Region) {
	turns := gate.NewTurns(consoleTurns)
	return func(w http.ResponseWriter, r *http.Request, region Region) {
		if region.Console == nil {
			reply(w, http.StatusNotFound, failure{"this agent serves no console"})
			return
		}
		r = r.WithContext(gate.WithTurns(r.Context(), turns))
		http.StripPrefix(consolePrefix+r.PathValue("region"), region.Console).ServeHTTP(w, r)
	}
}

// getHome leads a browser to the console. It tells nothing that the roster does not.
func (s server) getHome(w http.ResponseWriter, r *http.Request) {
	ids := slices.Sorted(maps.Keys(s))
	if len(ids) == 1 {
		http.Redirect(w, r, consolePrefix+strconv.Itoa(ids[0])+"/#/region", http.StatusFound)
		return
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	fmt.Fprintf(w, "This process serves several regions. The console of each is at %sREGION/, such as %[1]s%d/.\n", consolePrefix, ids[0])
}
