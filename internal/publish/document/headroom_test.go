package document

import _ "tieline.dev/tieline/internal/lab/headroom"
