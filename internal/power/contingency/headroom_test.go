package contingency

import _ "tieline.dev/tieline/internal/lab/headroom"
