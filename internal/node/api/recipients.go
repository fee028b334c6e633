package api

import (
	"encoding/json"
	"net/http"

	"tieline.dev/tieline/internal/protocol/pool"
	"tieline.dev/tieline/internal/wire"
)

// A version is one header of a proof, and the regions that are known to have been sent it.
type version struct {
	Header  pool.Hash `json:"header"`
	Regions []int     `json:"regions"`
	Shares  []byte    `json:"shares,omitempty"` // the encoding of the Recipients that show it
}

func (s *Server) recipients(w http.ResponseWriter, req *http.Request) error {
	in, err := s.incidentParam(req)
	if err != nil {
		return err
	}
	m, mirrors := s.replica.(Mirror)
	var gathered [2][]int
	if mirrors {
		gathered, err = m.Recipients(req.Context(), in.Proof)
		if err != nil {
			return err
		}
	}
	return writeWork(w, req, func() ([]byte, error) {
		versions := []version{}
		for i, h := range in.Proof.Told() {
			v := version{Header: h.Digest(), Regions: append([]int{}, gathered[i]...)}
			if !mirrors {
				v.Regions, v.Shares = append(v.Regions, in.Recipients[i].Regions(s.replica.Pool(), &h)...), wire.Encode(&in.Recipients[i])
			}
			versions = append(versions, v)
		}
		return json.Marshal(map[string]any{"versions": versions})
	})
}
