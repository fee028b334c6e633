package sparse

// Plain is a list as a vector without fine parts.
func Plain(list []float64) Vector { return Vector{Coarse: list} }
