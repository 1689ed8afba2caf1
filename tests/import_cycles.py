"""A contract for import-linter: no modules of a package import each other in a cycle.

Its own `acyclic_siblings` takes a subpackage as one unit, which doesn't suit `publisher/`: there
`ranks/` has both modules that the others rest on and modules that rest on the others.
"""

from graphlib import CycleError, TopologicalSorter

from grimp import ImportGraph
from importlinter import Contract, ContractCheck, fields, output


class AcyclicModules(Contract):
    package = fields.StringField()

    def check(self, graph: ImportGraph, verbose: bool, **_: object) -> ContractCheck:
        modules = graph.find_descendants(package := str(self.package)) | {package}
        imports = {it: graph.find_modules_directly_imported_by(it) & modules for it in modules}
        try:
            TopologicalSorter(imports).prepare()
        except CycleError as error:
            return ContractCheck(kept=False, metadata={"cycle": error.args[1][::-1]})
        return ContractCheck(kept=True)

    def render_broken_contract(self, check: ContractCheck) -> None:
        output.print_error(" imports\n".join(check.metadata["cycle"]))
