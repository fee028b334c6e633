package dispatch

var CheckOwnPrices = (*Part).checkOwnPrices
