package csvfile

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

func isDigits(text string) bool { return text != "" && strings.Trim(text, "0123456789") == "" }

func isNumber(text string) bool {
	_, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	return err == nil
}

// A decimals reads numbers with a decimal point or a decimal comma. Either mark can also group
// thousands, so 1,234 and 1.234 are taken only from a file that shows elsewhere which it uses.
type decimals struct {
	point, comma mark
}

type mark struct {
	shown    bool       // some number can only have it as its decimal mark
	doubtful *lineError // the first that could have it either way
}

// grouped matches a number whose thousands are grouped with one mark, and whose fraction follows the other.
var grouped = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(?:(?:,\d{3})+\.|(?:\.\d{3})+,)\d+$`)

// parse reads the trimmed text of a cell.
func (d *decimals) parse(text, column string, line int) (float64, error) {
	plain := strings.Replace(text, "\u2212", "-", 1) // the minus sign of typesetters
	at := max(strings.LastIndexByte(plain, '.'), strings.LastIndexByte(plain, ','))
	if at < 0 {
		return strconv.ParseFloat(plain, 64)
	}
	m, whole, fraction := &d.point, plain[:at], plain[at+1:]
	if plain[at] == ',' {
		m = &d.comma
	}
	digits := strings.TrimLeft(whole, "+-")
	switch eitherWay := len(fraction) == 3 && len(digits) <= 3 && isDigits(digits) && digits[0] != '0' && isDigits(fraction); {
	case !eitherWay:
		m.shown = true
	case m.doubtful == nil:
		m.doubtful = &lineError{line, fmt.Errorf("%s is %s, which could mean %s%s or have a decimal mark: write it without the mark, or add a 0 to its fraction", column, text, whole, fraction)}
	}
	if strings.ContainsAny(whole, ".,") && grouped.MatchString(plain) {
		plain = strings.NewReplacer(".", "", ",", "").Replace(whole) + "." + fraction
	} else if m == &d.comma {
		plain = whole + "." + fraction
	}
	return strconv.ParseFloat(plain, 64)
}

// check is for the end of a file. Where commas are decimal marks, something else parts the cells.
func (d *decimals) check(delimiter rune) *lineError {
	pointIsSure := !d.comma.shown && (d.point.shown || delimiter == ',')
	commaIsSure := !d.point.shown && d.comma.shown
	switch {
	case d.point.doubtful != nil && !pointIsSure:
		return d.point.doubtful
	case !commaIsSure:
		return d.comma.doubtful
	}
	return nil
}
