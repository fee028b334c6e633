function mpc = rehearsal
% Five regions (the area column) in a ring, for docs/deployment.md. Each can
% meet its own load, so the pool is feasible whichever of them are members.
mpc.version = '2';
mpc.baseMVA = 100;

%	bus	type	Pd	Qd	Gs	Bs	area	Vm	Va	baseKV	zone	Vmax	Vmin
mpc.bus = [
	11	3	20	0	0	0	1	1	0	230	1	1.1	0.9;
	12	1	100	0	0	0	1	1	0	230	1	1.1	0.9;
	21	2	30	0	0	0	2	1	0	230	1	1.1	0.9;
	22	1	150	0	0	0	2	1	0	230	1	1.1	0.9;
	31	2	10	0	0	0	3	1	0	230	1	1.1	0.9;
	32	1	200	0	0	0	3	1	0	230	1	1.1	0.9;
	41	2	40	0	0	0	4	1	0	230	1	1.1	0.9;
	42	1	120	0	0	0	4	1	0	230	1	1.1	0.9;
	51	2	20	0	0	0	5	1	0	230	1	1.1	0.9;
	52	1	80	0	0	0	5	1	0	230	1	1.1	0.9;
];

%	bus	Pg	Qg	Qmax	Qmin	Vg	mBase	status	Pmax	Pmin
mpc.gen = [
	11	0	0	0	0	1	100	1	400	0;
	21	0	0	0	0	1	100	1	400	0;
	31	0	0	0	0	1	100	1	400	0;
	41	0	0	0	0	1	100	1	400	0;
	51	0	0	0	0	1	100	1	400	0;
];

%	from	to	r	x	b	rateA	rateB	rateC	ratio	angle	status	angmin	angmax
mpc.branch = [
	11	12	0	0.05	0	400	0	0	0	0	1	-360	360;
	21	22	0	0.05	0	400	0	0	0	0	1	-360	360;
	31	32	0	0.05	0	400	0	0	0	0	1	-360	360;
	41	42	0	0.05	0	400	0	0	0	0	1	-360	360;
	51	52	0	0.05	0	400	0	0	0	0	1	-360	360;
	12	21	0	0.10	0	90	0	0	0	0	1	-360	360;
	22	31	0	0.10	0	150	0	0	0	0	1	-360	360;
	32	41	0	0.10	0	150	0	0	0	0	1	-360	360;
	42	51	0	0.10	0	150	0	0	0	0	1	-360	360;
	52	11	0	0.10	0	150	0	0	0	0	1	-360	360;
];

%	model	startup	shutdown	n	c2	c1	c0
mpc.gencost = [
	2	0	0	3	0.02	15	0;
	2	0	0	3	0.03	22	0;
	2	0	0	3	0.04	30	0;
	2	0	0	3	0.03	25	0;
	2	0	0	3	0.02	18	0;
];

mpc.bus_name = {
	'Northfield'; 'Norton'; 'Eastgate'; 'Easton'; 'Southport'; 'Sutton'; 'Westbrook'; 'Weston'; 'Delta Bay'; 'Delta Town';
};
mpc.gen_name = {'Northfield Coal'; 'Eastgate Gas'; 'Southport Oil'; 'Westbrook Gas'; 'Delta Hydro'};
