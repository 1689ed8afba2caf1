#!/bin/bash
# sbatch [SLURM'S OPTIONS] trainer.sbatch FOLDER COMMAND...
# Runs COMMAND once for each rank. FOLDER is machines/trainer, from `weightrelay init`.
#SBATCH --job-name=trainer
#SBATCH --requeue
#SBATCH --open-mode=append
set -eu
folder=$(realpath -e "${1:?give the folder machines/trainer, and then your command}")
export WEIGHTRELAY_CONFIG=$folder/cluster.toml
# A version needs every rank, so the others would only wait for one that has died.
exec srun --cpus-per-task="${SLURM_CPUS_PER_TASK:-1}" --kill-on-bad-exit=1 "${@:2}"
