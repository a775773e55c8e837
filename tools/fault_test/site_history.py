"""What the recording sites keep, and their part in a recovery."""

from .api import Client
from .history import Json

EMPTY_MARK = {"count": 0, "hash": "0" * 64}
EMPTY_CURSOR = {
    "generation": {"epoch": 0, "rotation": 0},
    "index": 0,
    "hash": "0" * 64,
    "records": EMPTY_MARK,
    "roster_index": 0,
}


class SiteHistory:
    """One for all recording sites, since each of them downloads only the versions that it trains from."""

    def __init__(self) -> None:
        self.model_version = -1
        self.model = b""

    def record_model(self, version: int, model: bytes) -> None:
        if version > self.model_version:
            self.model_version, self.model = version, model


class DecisionLog:
    """One site's copy of the chain of decisions."""

    def __init__(self) -> None:
        self.cursor: Json = EMPTY_CURSOR
        self._latest: Json | None = None
        self._statements: dict[str, Json] = {}
        self._numbers: Json = {"version": None, "round": 0, "release": 0}

    def record_view(self, view: Json) -> None:
        release = view.get("release") or view.get("withdrawal") or {}
        round_number = (view.get("round") or {}).get("round")
        seen = {"version": view.get("latest_version"), "round": round_number, "release": release.get("release")}
        for key, number in seen.items():
            if number is not None:
                self._numbers[key] = max(number, self._numbers[key] or 0)
        update = view.get("decisions")
        if update == "diverged":
            self.cursor = EMPTY_CURSOR
        elif update and "restrictions" in update:
            self._statements[f"epoch {view['epoch']}"] = update["restrictions"]
        elif update:
            page, cursor = update["page"]["page"], update["page"]["cursor"]
            if any(cursor[key] != self.cursor[key] for key in ("generation", "roster_index")):
                self._statements = {"roster": page["statement"]}
            records = self._latest["records"][: self.cursor["records"]["count"]] if self._latest else []
            self._latest, self.cursor = page | {"records": records + page["records"]}, cursor

    async def return_decisions(self, client: Client, history: SiteHistory) -> None:
        """Reports last, so that a cluster which has heard from every site also has everything that they hold."""
        request = {"latest": self._latest, "statements": list(self._statements.values())}
        reply = await client.call_cluster("POST", "/v1/recovery/decisions", request=request)
        if reply.status == 200 and reply.body["is_report_due"]:
            if history.model:
                await client.call_cluster("PUT", f"/v1/recovery/models/{history.model_version}", data=history.model)
            report = {"epoch": reply.body["epoch"], "history": self._numbers}
            await client.call_cluster("POST", "/v1/recovery/reports", request=report)
