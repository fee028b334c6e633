package coordinator

import _ "tieline.dev/tieline/internal/lab/headroom"
