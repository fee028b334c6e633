// Package casefile reads a grid from a MATPOWER or PSS/E file, and writes one for MATPOWER.
package casefile

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"

	"tieline.dev/tieline/internal/plaintext"
	"tieline.dev/tieline/internal/power/grid"
)

// otherFormats names the formats that people keep grids in and that are not read, by their files' endings.
var otherFormats = map[string]string{
	".sav": "a PSS/E or PSLF saved case", ".epc": "a PSLF case", ".pwb": "a PowerWorld case", ".aux": "a PowerWorld auxiliary file",
	".mat": "a binary MATLAB file",
	".gz":  "a compressed file", ".uct": "a UCTE-DEF file", ".ucte": "a UCTE-DEF file", ".xiidm": "a PowSyBl IIDM file", ".iidm": "a PowSyBl IIDM file",
	".dgs": "a PowerFactory DGS file", ".pfd": "a PowerFactory project", ".cdf": "in the IEEE common format", ".dss": "an OpenDSS script",
	".glm": "a GridLAB-D model", ".nc": "a NetCDF file, such as PyPSA uses", ".xlsx": "a spreadsheet", ".xls": "a spreadsheet",
}

const saveAs = "save the case for MATPOWER (.m), as PSS/E RAW 32 to 35 (.raw) or RAWX (.rawx), or as CGMES (.xml or .zip)"

func endingOf(file string) string { return strings.ToLower(filepath.Ext(file)) }

// IsRead reports whether a file's ending is that of a format which Parse reads.
func IsRead(file string) bool {
	ending := endingOf(file)
	return ending == ".m" || ending == ".raw" || ending == ".rawx"
}

// CheckFormat refuses a file by the name of its format, if its ending is that of one which is not read.
func CheckFormat(file string) error {
	if format, other := otherFormats[endingOf(file)]; other {
		return fmt.Errorf("%s is %s, which Tieline does not read: %s", file, format, saveAs)
	}
	return nil
}

// Parse reads a case in the format that its file's name says. One with an unknown ending is MATPOWER's.
func Parse(file string, data []byte, opts RawOptions) (*grid.Case, error) {
	if err := CheckFormat(file); err != nil {
		return nil, err
	}
	data, err := plaintext.Decode(file, data)
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(data, []byte("\n")) { // its lines end in CR alone
		data = bytes.ReplaceAll(data, []byte("\r"), []byte("\n"))
	}
	switch endingOf(file) {
	case ".raw":
		return ParseRaw(file, data, opts)
	case ".rawx", ".json":
		return ParseRawx(file, data, opts)
	}
	if opts.Normal != 0 || opts.Emergency != 0 {
		return nil, fmt.Errorf("%s is a MATPOWER case, whose limits are always RATE_A and RATE_C: only a RAW file's can be chosen", file)
	}
	return ParseCase(file, data, opts.Ignored...)
}
