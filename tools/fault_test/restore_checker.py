"""Checks the promises of docs/guarantees.md about restores, and knows what each restore may have lost."""

import math
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from .history import Json


@dataclass
class Restore:
    # The versions before this one were in the backup, or on the survivor.
    first_unsaved_version: int
    # The highest version whose manifest a recording site had downloaded.
    held_version: int
    previous_epoch: int
    is_forced: bool = False
    # The latest version at the end of the restore.
    last_version: float = math.inf


def find_unlisted_upload_errors(manifest: Json, uploads: list[Json]) -> Iterator[str]:
    """Checks the `uploads` that are recorded as merged into a version whose upload list a restore has lost."""
    version, site_count = manifest["version"], len({upload["site"] for upload in uploads})
    if not site_count == len(uploads) <= manifest["upload_count"]:
        yield f"version {version} has {len(uploads)} unlisted uploads of {site_count} sites"
    for upload in uploads:
        if not (0 <= version - 1 - upload["base_version"] <= 2 and upload["round"] <= (manifest["round"] or 0)):
            yield f"version {version} cannot have merged {upload}"


class RestoreChecker:
    def __init__(self, require: Callable[[object, str, str], None]) -> None:
        self.held_version = -1
        self.lost_rounds: set[int] = set()
        self._require = require
        self._epoch = 0
        self._restores: list[Restore] = []

    def process_restore(self, first_unsaved_version: int) -> None:
        self._restores.append(Restore(first_unsaved_version, self.held_version, self._epoch))

    def process_force(self) -> None:
        self._restores[-1].is_forced = True

    def observe_view(self, epoch: int, is_restoring: bool, view: Json) -> None:
        if not self._restores:
            self._require(epoch == 0 and not is_restoring, "restore", f"epoch {epoch} began without a restore")
            return
        restore, self._epoch = self._restores[-1], max(self._epoch, epoch)
        self._require(epoch > restore.previous_epoch, "restore", f"got the earlier epoch {epoch} after a restore")
        if is_restoring:
            self._require(view.get("active_run") is None, "restore", "a run is active during a restore")
        else:
            version = view["latest_version"]
            message = f"the restore ended at version {version}, but a site holds version {restore.held_version}"
            self._require(version >= restore.held_version, "restore", message)
            restore.last_version = min(restore.last_version, version)

    def may_be_incomplete(self, version: int) -> bool:
        """Returns true if a restore may have lost the version's model or upload list, or skipped its number."""
        return any(restore.first_unsaved_version <= version <= restore.last_version for restore in self._restores)

    def may_have_merged(self, base_version: int) -> bool:
        """Returns true if a version whose upload list was lost can have merged an upload with `base_version`."""
        return any(map(self.may_be_incomplete, range(base_version + 1, base_version + 4)))

    def is_refusal(self, error: Json, expected_code: str) -> bool:
        """A recovery replaces the authority, which a replaced key still has."""
        is_replaced = self._restores and "authority that was replaced" in error["message"]
        return error["code"] == expected_code or bool(is_replaced)

    def is_expected_error(self, call: Json) -> bool:
        """A site may ask for a lost run, and return a version after a gap or after the restore's end."""
        is_affected = re.match(r"/v1/(recovery/models|runs/\d+/description)", call["path"]) or (
            call["status"] == 409 and call["body"]["code"] == "decisions_required"
        )
        return bool(self._restores and is_affected and call["status"] in (404, 409))

    @staticmethod
    def get_next_version(previous_version: int, manifest: Json) -> int:
        """Returns the number that `manifest` must have in a list. Only a forced restore skips numbers."""
        return int(manifest["version"]) if manifest["kind"] == "restored" else previous_version + 1

    def find_skipped_versions(self, manifests: dict[int, Json]) -> set[int]:
        skipped: set[int] = set()
        for version, manifest in manifests.items():
            if manifest["kind"] == "restored":
                first_skipped = manifest["parent_version"] + 1
                is_justified = any(
                    restore.is_forced
                    and restore.first_unsaved_version <= first_skipped <= version == restore.last_version
                    for restore in self._restores
                )
                self._require(
                    is_justified, "restore", f"no forced restore skipped versions {first_skipped} to {version}"
                )
                skipped.update(range(first_skipped, version))
        return skipped
