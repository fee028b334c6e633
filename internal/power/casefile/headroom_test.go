package casefile

import _ "tieline.dev/tieline/internal/lab/headroom"
