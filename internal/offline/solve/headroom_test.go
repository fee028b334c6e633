package solve

import _ "tieline.dev/tieline/internal/lab/headroom"
