"""Stands between the servers and the terminals: measures the air, then loses, damages and delays it."""
import random
import socket
import struct
import time
from collections import deque

from audit.plan import GAP_S, HOST, LINK_PORT, SLACK_S, STEADY_TERMINAL, Plan, air_address
from audit.record import AirSecond, Cipher, Recorder, Silence, Spell

SO_TIMESTAMPNS = 35
HEADER_BYTES = 28
CHANNEL_OFFSET = 5
FLOW_OFFSET = 6
FIRST_SLOW_FLOW = 4
FLOW_OF_KEYS = 8
ENCIPHERED = 128
CHANNEL_OF_PROBES = 254
LONGEST_LAG_S = 30
Packets = deque[tuple[float, bytes]]
# Seconds, and the lag of the packets that come meanwhile. With no lag, none come.
SPELLS = [(0.3, 0), (0.9, 0), (1.6, 0), (3, 0), (3, 0), (8, 0), (25, 0), (9, 3), (18, 12)]
# In a storm each terminal has one kind of burst: its mean length, and the mean time from one to the next.
BURSTS = [(1, 15), (0.02, 2), (0.2, 5)]


class Meter:
    def __init__(self, plan: Plan, recorder: Recorder) -> None:
        self._allowed = plan.link["rate_bits_per_s"], plan.link["max_packet_bytes"]
        self._recorder = recorder
        self._window: deque[tuple[float, int]] = deque()
        self._bits = 0
        self._second = AirSecond(time.time(), 0, 0, *self._allowed)

    def count(self, arrival: float, size: int) -> None:
        if arrival > self._second.at + 1:
            self._recorder.add(self._second)
            self._second = AirSecond(arrival, 0, 0, *self._allowed)
        self._window.append((arrival, size * 8))
        self._bits += size * 8
        while self._window[0][0] <= arrival - 1:
            self._bits -= self._window.popleft()[1]
        self._second.bits = max(self._second.bits, self._bits)
        self._second.largest_packet = max(self._second.largest_packet, size)
        self._second.link_delay = max(self._second.link_delay, time.time() - arrival)


class CipherMeter:
    def __init__(self, recorder: Recorder) -> None:
        self._recorder = recorder
        self._noted: dict[tuple[int, str], float] = {}

    def count(self, packet: bytes, at: float) -> None:
        if len(packet) <= FLOW_OFFSET:
            return
        channel, flow = packet[CHANNEL_OFFSET], packet[FLOW_OFFSET]
        use = channel, packet[-2:].hex() if flow >= ENCIPHERED else ""
        if channel != CHANNEL_OF_PROBES and flow != FLOW_OF_KEYS and at > self._noted.get(use, 0) + 1:
            self._noted[use] = at
            self._recorder.add(Cipher(*use, at))


class Dish:
    """One terminal's weather: 1% loss, a few damaged and doubled packets, spells, and a storm's bursts."""

    def __init__(self, plan: Plan, terminal: int, recorder: Recorder) -> None:
        self._plan, self._terminal, self._recorder = plan, terminal, recorder
        self._dice = random.Random(f"{plan.seed} packets {terminal}")
        self._spell_dice = random.Random(f"{plan.seed} spells {terminal}")
        self._spells = self._spell_dice.sample([s for s in SPELLS if s[0] < plan.seconds / 4] * 9, 36)
        self._socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton(HOST))
        self._heavy_loss = 0.0
        self._held: Packets = deque()
        self._lag = 0.0
        self._spell: Spell | None = None
        self._next_spell = time.time() + 10 if terminal in plan.unlucky_terminals else float("inf")
        self._late_until = 0.0
        self._burst = 0.0, 0.0
        self._silence = Silence(terminal, 0, 0, 0)

    def follow_script(self, recent: Packets, now: float) -> None:
        """Takes up a scenario's fade, silence, loss or lag. A longer lag replays what has been heard."""
        if (fade := self._plan.scratch / f"fade-{self._terminal}").exists():
            self._spell = Spell(self._terminal, now, now + float(fade.read_text()), 0)
            fade.unlink()
        if (silence := self._plan.scratch / f"silence-{self._terminal}").exists():
            channel, seconds = map(int, silence.read_text().split())
            self._silence = Silence(self._terminal, channel, now, now + seconds)
            self._recorder.add(self._silence)
            silence.unlink()
        if (loss := self._plan.scratch / f"loss-{self._terminal}").exists():
            self._heavy_loss = float(loss.read_text())
        if self._late_until and now > self._late_until:
            self._late_until = 0
            self._plan.retract(f"late-{self._terminal}")
        posted = self._plan.scratch / f"lag-{self._terminal}"
        if posted.exists() and (lag := float(posted.read_text())) != self._lag:
            self._lag, self._held = lag, deque((at + lag, packet) for at, packet in recent if at + lag > now)

    def carry(self, packet: bytes, now: float) -> None:
        if self._terminal == STEADY_TERMINAL:
            return self._give(packet)
        self._change_weather(now)
        if now < self._silence.ended and packet[CHANNEL_OFFSET:FLOW_OFFSET] == bytes([self._silence.channel]):
            return
        if (self._spell is None or self._spell.lag) and not self._lost_in_a_burst(now):
            self._held.append((now + (self._spell.lag if self._spell else self._lag), packet))
            while self._held and self._held[0][0] <= now:
                self._give_roughly(self._held.popleft()[1])

    def _change_weather(self, now: float) -> None:
        if self._spell and now >= self._spell.ended:
            self._spell.ended = now
            if self._terminal in self._plan.unlucky_terminals:
                self._next_spell = now + self._spell_dice.uniform(4, 25)
            self._recorder.add(self._spell)
            self._spell = None
            self._held.clear()
        elif not self._spell and now >= self._next_spell:
            self._next_spell = float("inf")
            if self._spells and not self._plan.reached("quiet"):
                seconds, lag = self._spells.pop()
                self._spell = Spell(self._terminal, now, now + seconds, lag)
                if lag:  # By the end of this the terminal has heard the present, or is in a gap.
                    self._late_until = now + seconds + GAP_S + SLACK_S
                    self._plan.announce(f"late-{self._terminal}")

    def _lost_in_a_burst(self, now: float) -> bool:
        if not self._plan.stormy:
            return False
        if now > self._burst[1]:
            length, interval = BURSTS[self._terminal % len(BURSTS)]
            start = now + self._dice.expovariate(1 / interval)
            self._burst = start, start + self._dice.expovariate(1 / length)
        return now > self._burst[0] and self._dice.random() < 0.98

    def _give_roughly(self, packet: bytes) -> None:
        luck = self._dice.random()
        if luck < 0.009 or luck > 1 - self._heavy_loss:
            return
        if luck < 0.01 and packet:  # A standby probes with empty datagrams.
            damaged = bytearray(packet)
            damaged[self._dice.randrange(len(packet))] ^= 1 << self._dice.randrange(8)
            packet = bytes(damaged) if luck < 0.0095 else packet[:-7]
        elif luck < 0.011:
            self._give(packet)
        self._give(packet)

    def _give(self, packet: bytes) -> None:
        is_report = len(packet) > FLOW_OFFSET and packet[FLOW_OFFSET] % ENCIPHERED < FIRST_SLOW_FLOW
        self._socket.sendto(packet, air_address(self._terminal, is_report))


def carry_air(plan: Plan) -> None:
    recorder = Recorder(plan.record)
    meter, ciphers = Meter(plan, recorder), CipherMeter(recorder)
    dishes = [Dish(plan, terminal, recorder) for terminal in plan.dishes]
    recent: Packets = deque()
    next_look = 0.0
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as air, plan.capture.open("wb") as capture:
        air.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 20)
        air.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        air.bind((HOST, LINK_PORT))
        while True:
            packet, notes, _, _ = air.recvmsg(65536, 64)
            seconds, nanoseconds = struct.unpack("qq", notes[0][2])
            meter.count(seconds + nanoseconds / 1e9, len(packet) + HEADER_BYTES)
            if plan.is_sold:
                ciphers.count(packet, seconds + nanoseconds / 1e9)
            capture.write(struct.pack("qq", seconds * 10**9 + nanoseconds, len(packet)) + packet)
            now = time.time()
            recent.append((now, packet))
            if now > next_look:
                next_look = now + 0.05
                while recent[0][0] < now - LONGEST_LAG_S:
                    recent.popleft()
                for dish in dishes:
                    dish.follow_script(recent, now)
            for dish in dishes:
                dish.carry(packet, now)
