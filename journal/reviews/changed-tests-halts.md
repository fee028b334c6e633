# Tests that changed while halts were cured

Nobody but their author has checked these yet.

| test | change | why |
| --- | --- | --- |
| `TestAPoolGoesOnWhileTheHolderOfAGatewayIsUndispatched` | It is no longer expected to fail, and its grid is cut by `PutOutside`. | Its old grid had equivalent ties and no gateways, which no command makes. `TestThePoolServesNoGatewaysLoadWithoutTheOtherGateways` keeps that grid, as a pool whose enrolments are from format 2. |
| The referee's `checkHeld` | An undispatched holder's part may have its gateways, and is judged with them. | That is the cure. |
