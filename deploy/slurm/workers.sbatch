#!/bin/bash
# sbatch [SLURM'S OPTIONS] workers.sbatch FOLDER [THE WORKER'S OPTIONS]
# Runs one worker on each node, under the node's name. FOLDER is machines/REGION-workers.
#SBATCH --job-name=workers
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
# All of the node's memory, since the buffers count as the job's.
#SBATCH --mem=0
#SBATCH --requeue
#SBATCH --open-mode=append
# The loss of one node doesn't end the others.
#SBATCH --no-kill
# Time to drain and say goodbye before the job's time limit.
#SBATCH --signal=TERM@60
set -eu
folder=${1:?give the folder machines/REGION-workers}
exec srun --no-kill --kill-on-bad-exit=0 --wait=0 weightrelay run "$folder" "${@:2}"
