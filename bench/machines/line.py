"""Gives a party a line of its own, although it shares its machine with others. This needs root.

The party runs in a network namespace, behind a router in a second one. The router caps each direction, queues 200 ms
and drops the rest, so a sender learns of a full line only as it would across a real network.
"""
import subprocess
from pathlib import Path


def tool(*command, script=None):
    subprocess.run(command, input=script, text=True, check=True, stdout=subprocess.DEVNULL)


class Line:
    def __init__(self, pool, number):
        """`pool` (0 to 63) and `number` (0 to 255) tell the lines of one machine apart."""
        self.name, self.net = f"line{pool}-{number}", f"10.{192 + pool}.{number}"
        self.router, self.address = f"{self.name}r", f"{self.net}.2"
        self.prefix = ["nsenter", f"--net=/run/netns/{self.name}"]

    def build(self, mbit_s, ports):
        """Does nothing if the line is there already. The machine's `ports` then lead to the party."""
        if Path("/run/netns", self.name).exists():
            return
        name, router, net = self.name, self.router, self.net
        tool("ip", "-batch", "-", script=f"""netns add {name}
            netns add {router}
            link add {name} type veth peer name outer netns {router}
            address add {net}.5/30 dev {name}
            link set {name} up
            route add {net}.0/30 via {net}.6\n""")
        tool("ip", "-n", router, "-batch", "-", script=f"""link add inner type veth peer name wire netns {name}
            address add {net}.1/30 dev inner
            address add {net}.6/30 dev outer
            link set inner up
            link set outer up
            route add default via {net}.5\n""")
        tool("ip", "-n", name, "-batch", "-", script=f"""address add {net}.2/30 dev wire
            link set wire gso_max_segs 1 up
            link set lo up
            route add default via {net}.1\n""")
        tool("nsenter", f"--net=/run/netns/{router}", "sysctl", "net.ipv4.ip_forward=1")
        tool(*self.prefix, "sysctl", "net.ipv4.tcp_congestion_control=bbr")
        if mbit_s:
            cap = f"root tbf rate {mbit_s}mbit burst {max(3100, int(mbit_s * 250))} latency 200ms"
            tool("tc", "-n", router, "-batch", "-", script=f"qdisc add dev inner {cap}\nqdisc add dev outer {cap}\n")
        tool("nft", "-f", "-", script=f"""table ip lines {{
            chain arriving {{ type nat hook prerouting priority -100; iifname != "line*" tcp dport {{ {",".join(map(str, ports))} }} dnat to {net}.2; }}
            chain leaving {{ type nat hook postrouting priority 100; ip saddr {net}.2 masquerade; }}
        }}\n""")

    def cut(self, addresses):
        """Silently drops all that passes between the party and these addresses or networks."""
        rules = (f"rule add pref 10 iif {port} {way} {a} blackhole\n" for a in addresses for port, way in (("outer", "from"), ("inner", "to")))
        tool("ip", "-n", self.router, "-batch", "-", script="".join(rules))

    def mend(self):
        while not subprocess.run(["ip", "-n", self.router, "rule", "del", "pref", "10"], capture_output=True).returncode:
            pass


def prepare_machine():
    """The address translation must not answer a late packet with a reset, as it does when it is strict."""
    tool("sysctl", "net.ipv4.ip_forward=1", "net.netfilter.nf_conntrack_tcp_be_liberal=1")
