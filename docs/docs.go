// Package docs embeds the one document that the program serves.
package docs

import _ "embed"

// OpenAPI describes a replica's public API.
//
//go:embed openapi.yaml
var OpenAPI []byte
