"""What the recording sites know together, and their part in a restore."""

from .api import Client
from .history import Json


class SiteHistory:
    """One for all recording sites, since each of them downloads only the versions that it trains from."""

    def __init__(self) -> None:
        self.manifests: dict[int, str] = {}
        self.model_version = -1
        self._model = b""
        self._highest_round = 0
        self._highest_release = 0
        self._revocations = ""

    def record_view(self, view: Json) -> None:
        self._highest_round = max(self._highest_round, (view.get("round") or {}).get("round", 0))
        release = view.get("release") or view.get("withdrawal") or {}
        self._highest_release = max(self._highest_release, release.get("release", 0))
        self._revocations = max(self._revocations, view.get("revocations") or "", key=len)

    def record_model(self, version: int, model: bytes) -> None:
        if version > self.model_version:
            self.model_version, self._model = version, model

    async def return_history(self, client: Client, view: Json) -> None:
        """Reports last, so that a cluster which has heard from every site also has everything that they hold."""
        restored_version = -1 if view["latest_version"] is None else view["latest_version"]
        texts = [text for version, text in sorted(self.manifests.items()) if version > restored_version]
        await client.call_cluster("POST", "/v1/restore/manifests", request={"manifests": texts})
        await client.call_cluster("PUT", f"/v1/restore/models/{self.model_version}", data=self._model)
        if self._revocations:
            await client.call_cluster("POST", "/v1/restore/revocations", request={"revocations": self._revocations})
        history = {"version": max(self.manifests), "round": self._highest_round, "release": self._highest_release}
        await client.call_cluster("POST", "/v1/restore/history", request=history)
