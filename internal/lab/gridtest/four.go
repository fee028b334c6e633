package gridtest

// FourBuses is a MATPOWER case with one of each thing: an isolated bus, a unit that is off, a phase shifter and a breaker.
const FourBuses = `function mpc = four
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
	30 3 10 0 1 0 1;
	10 1 90 0 0 0 1;
	20 1 50 0 0 0 2;
	40 4 70 0 0 0 2;
];
mpc.gen = [
	30 0 0 0 0 1 100 1 200 10;
	20 0 0 0 0 1 100 0 80 0;
	40 0 0 0 0 1 100 1 80 0;
];
mpc.branch = [
	30 10 0 0.1 0 120 0 0 0 0 1;
	10 20 0 -0.25 0 0 0 0 2 90 1;
	30 20 0 0 0 40 0 0 0 0 0;
	20 40 0 0 0 40 0 0 0 0 1;
];
mpc.gencost = [
	2 0 0 3 0.01 20 5;
	2 0 0 2 -3 7 0;
	2 0 0 1 9 0 0;
];
`
