"""The cluster of `hosts_lab`, on a network of TUN devices whose packets a thread delays and paces."""

import fcntl
import heapq
import itertools
import os
import select
import struct
import threading
import time

import hosts_lab

TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
# IFF_TUN, IFF_NO_PI and IFF_VNET_HDR. With TUN_F_CSUM and TUN_F_TSO4, one read takes up to 64 KiB.
FLAGS, OFFLOADS = 0x5001, 3
# Behind that header of 10 bytes.
VERSION_AT, TARGET_AT = 10, slice(26, 30)
QUEUE_SECONDS = 0.1


class Lab(hosts_lab.Lab):
    def lay_network(self):
        self.ways, self.devices = {}, {}
        for host, ip in self.ip.items():
            device = self.devices[ip] = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
            fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"eth0", FLAGS))
            fcntl.ioctl(device, TUNSETOFFLOAD, OFFLOADS)
            hosts_lab.sh(f"ip link set eth0 txqueuelen 5000 netns {host}")
            self.spaces[host].take_address(ip)
        threading.Thread(target=self.carry, daemon=True).start()

    def shape(self, these, those, ms=0, mbit=0):
        """Each packet between these and those takes so long, and each way has that rate. Zero is no limit."""
        for one, other in itertools.product(these, those):
            for way in itertools.permutations([self.ip[one], self.ip[other]]):
                self.ways[way] = ms / 1000, mbit * 125_000

    def carry(self):
        sources, queue, free_at = {device: ip for ip, device in self.devices.items()}, [], {}
        for order in itertools.count():
            while queue and queue[0][0] <= time.monotonic():
                os.write(*heapq.heappop(queue)[2:])
            wait = max(0, queue[0][0] - time.monotonic()) if queue else None
            for device in select.select(list(sources), [], [], wait)[0]:
                packet, now = os.read(device, 1 << 17), time.monotonic()
                way = sources[device], ".".join(map(str, packet[TARGET_AT]))
                (delay, rate), begins = self.ways.get(way, (0, 0)), max(now, free_at.get(way, 0))
                if packet[VERSION_AT] >> 4 == 4 and way[1] in self.devices and begins < now + QUEUE_SECONDS:
                    free_at[way] = begins + (len(packet) / rate if rate else 0)
                    heapq.heappush(queue, (free_at[way] + delay, order, self.devices[way[1]], packet))
