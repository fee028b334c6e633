package main

// A machine with no certificate authorities of its own, such as the image of deploy/Containerfile, uses Mozilla's.
import _ "golang.org/x/crypto/x509roots/fallback"
