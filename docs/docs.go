// Package docs embeds the documents that the program serves.
package docs

import _ "embed"

// OpenAPI describes a replica's public API.
//
//go:embed openapi.yaml
var OpenAPI []byte

// AgentOpenAPI describes the API that an agent serves to its own operator.
//
//go:embed agent-openapi.yaml
var AgentOpenAPI []byte
